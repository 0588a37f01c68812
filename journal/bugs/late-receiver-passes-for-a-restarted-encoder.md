# A receiver with late input passes for a restarted encoder

**Found by** `TestAPairStaysOnTheAirThroughAnUnsteadyFeed`, once in 12 runs on a machine with five times more work than cores.

**How it showed.** An ingest restarted, and its first input came 2 s late. A library viewer got one group's pictures twice.

**Cause.** The input was over 1.5 s behind the clock of that source's last run, so the receiver took it for an encoder that had lost time in a restart. It put its times on the clock, two groups ahead of its partner's for the same pictures.
With input that stays 4 s late, the next failover repeats pictures every time.

**Fix.** Beside a live partner, input that goes on from where the source stopped, and has that partner's keyframes, is the same feed and is late. A receiver that had never run was treated so already.
An encoder that restarts onto its partner's beat by chance is now taken for late too. That costs a standby, where the other mistake cost P1.

**Test.** `TestAReceiverThatRestartsWithLateInputShowsNoPictureTwice` in `test/feeds`. Twenty stories in which the input caught up, as it did on real processes, did not show the repeat.

**The same test's other failures,** three of its first six runs there, were its own. It knew a picture by the last 64 bytes of its group. When the encoder's restart cut a picture, the publisher rightly ended the next frames with its box of doubt, and the test then found picture -29.
It now leaves that box out, and fails plainly on a picture that it never sent.
