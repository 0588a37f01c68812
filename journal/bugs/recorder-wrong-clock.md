# One recorder's wrong clock spoils a shared recording

**How it showed.** Two recorders shared a store, and one's clock was wrong. At 30 s, the playlist had groups twice and false gaps. At an hour ahead, all that the healthy recorder saved from then on was listed as a gap. With `--keep`, such a clock also removed groups an hour early.

**Cause.** A group belonged to a run only if its date was within 10 s of the recorder's own clock. So each recorder took the other's run for another count, and began its own.

**Fix.** Each group states when its timestamps were 0, by its publisher's clock. If that agrees with the run, the group belongs to it. The recorder then knows that its own clock is the odd one of three. It warns, and uses theirs for playlists, new runs and `--keep`. Its first sweep waits 10 s for that.

**Test.** `TestAWrongClockHarmsNoRecording` and `TestAPublishersWrongClockIsNotBelieved` in `internal/clients/record`.

**Open.** A recorder that has seen no group of an existing run can't tell its own wrong clock from its publisher's. If it begins a run, that has the wrong date, and hides as much of what follows as the clock is ahead (`TestAWrongClockThatStartsAtANewCountHidesNothing`). While such a channel is off the air, `--keep` goes by that clock too.
