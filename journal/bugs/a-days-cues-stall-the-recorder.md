# A day's cues stall the recorder

**Found by** a review of the recorder.

**How it showed.** With a cue every 30 s, a day's playlist took 34 s and lacked the oldest 832. On S3, frequent cues made each reload take 4 s.

**Cause.** Each cue was compared with every other, and past 2,048 twice more. A page's cues were all read again, one by one, each second.

**Fix.** `scte35.Breaks` compares a cue only with those near it, and the limit has gone. A page keeps the cues that it has read. A file whose name has its sum is read with no sync of its folder and no check of the store's id, which had been a quarter of the first request. That request took 0.70 to 0.93 s on three busy cores, against 0.85 to 0.89 s before, in three runs each, and a reload 0.15 s. A reload on S3 takes 0.3 s.

**Tests.** `TestCuesAreReadOnceAndADayHasThemAll`, in `internal/clients/record`.

**Cost, and what is left.** None was seen.
