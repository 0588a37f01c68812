# One recorder's wrong clock spoils a shared recording

**How it showed.** Two recorders shared a store, and one's clock was wrong. At 30 s, the playlist had groups twice and false gaps. At an hour ahead, all that the healthy recorder saved from then on was listed as a gap. With `--keep`, such a clock also removed groups an hour early.

**Cause.** A group belonged to a run only if its date was within 10 s of the recorder's own clock. So each recorder took the other's run for another count, and began its own.

**Fix.** Each group states when its timestamps were 0, by its publisher's clock. If that agrees with the run, the group belongs to it. The recorder then knows that its own clock is the odd one of three. It warns, and uses theirs for playlists, new runs and `--keep`. Its first sweep waits 10 s for that.

**Test.** `TestAWrongClockHarmsNoRecording` and `TestAPublishersWrongClockIsNotBelieved` in `internal/clients/record`.

**At a new count.** A recorder that had seen no group of an existing run could not tell its own wrong clock from its publisher's. If it began a run, that had the wrong date, and hid as much of what followed as the clock was ahead.
A run now says whether the two clocks agreed. After one in which they did, such a recorder takes the earlier of the two dates that is not before the recording's end, since only a late one hides anything. `TestAWrongClockThatStartsAtANewCountHidesNothing` and `TestARecorderThatStartsAtANewCountBelievesNoWrongPublisher` have both sides.

**What is left** has two clocks and no third. On a local folder, a recorder's clock still dates a channel's first run, until a partner whose clock agrees with the publisher's dates it anew. The earlier date is the wrong one if that clock is behind by less than the outage lasted. [`--keep` no longer trusts it](recorder-with-a-fast-clock-removes-listed-groups.md).
