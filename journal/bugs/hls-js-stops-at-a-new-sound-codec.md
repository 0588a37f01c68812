# hls.js stops at a failover from AAC to Opus

**Found by** a tester with real encoders and players.

**How it showed.** A standby's sound was Opus and the main source's AAC. At the failover hls.js stopped with `mediaSourceRequiresReset`. `mismatched` had been raised beforehand.
It can also stop with no fault. A player that joins in the pair's first seconds may start on the standby, and the relay then goes back to the main source.

**Cause.** The relay lists a discontinuity and a new initialization segment. hls.js 1.7.5 reads that segment's codec as `opus`, which its `pickMostCompleteCodecName` takes for
an incomplete name, so it keeps the index's `mp4a.40.2` and never changes its buffer's type.

**What was considered.** A relay does not transcode. An index that named both codecs would be refused by players that lack Opus, and one that named none would break the HLS
authoring rules, for every channel. `docs/playing.md` names the limit. The cure is a pair with one codec.

**Why a relay cannot prevent it.** hls.js changes to Opus only if the index names it or names no audio codec, and it reads the index once. A player can have read it before the standby exists.
The relay then can't tell a channel whose standby will bring Opus from one that will never have any, so it must give both the same index. That index either names only AAC, and hls.js stops in the first case,
or it is one of the two above, and is wrong in the second.

**Narrowed since.** A line-up that names the codec refuses such a standby. Without one the playlists ended, though the channel was live, and the player stopped there.

**Fix.** To a player, such a standby is one without sound. Its playlists go on, with silence in its own codec, and its sound returns at the failback. A new index has the standby's sound.
Where the codec has no silent frame, as AC-3 has none here, or there is no picture, they list gaps. They used to end then, which told a player that a live channel was over. Only a source that changes its own codec ends them, since no failback will undo that.

**Tests.** `TestAPlaylistOfAC3GoesOnAtAStandbyWithAnotherCodec`, `TestAStandbysSoundThatSilenceCannotReplaceIsGapsUntilTheFailback`, `TestAPlaylistGoesOnAtAStandbyWithAnotherCodecOfSound`, `TestAStandbysSoundInAnotherCodecIsSilenceUntilTheFailback`, and "with a standby whose sound is Opus" in `test/interop/hls-trouble.test.ts`.

**Cost.** A page that reloaded the index at the end had sound again within seconds. It now has the picture without a break, and no sound until the failback or a reload.
