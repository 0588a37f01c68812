# hls.js stops at a failover from AAC to Opus, and the manual did not say so

**How it showed.** A standby's sound was Opus and the main source's AAC. At the failover hls.js stopped with `mediaSourceRequiresReset`. `mismatched` had been raised beforehand.

**Cause.** A player reads its codecs once, from the index, and a relay does not transcode. The manual named that limit only for ffmpeg.

**Fix.** `docs/playing.md` names it for hls.js too. The player still stops, so this is a limit and has no test. The cure is a pair with one codec.
