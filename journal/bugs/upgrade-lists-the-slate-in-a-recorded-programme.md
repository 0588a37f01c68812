# An upgrade lists the slate in a recorded programme

**Found by** an independent test of the recorder.

**How it showed.** One of two recorders of the first release saved a slate, and the other, after a pause, the programme. That release listed the programme. The next build listed 10 s of the slate from the same folder.

**Cause.** [Only copies saved within 1 s of the first now compete](late-copy-replaces-a-recorded-segment.md), and that was applied to what had been listed under the old rule.

**Fix.** A run that the first release began, which states no publisher's origin, keeps the old rule. So an old and a new recorder that share it agree too.

**Test.** `TestARunOfTheFirstReleaseListsTheCopiesThatItDid`, in `internal/clients/record`.

**Cost.** Until such a run ends, a late copy of the programme can still replace a listed slate or a shorter group.
