# A forgetful NAT loses the spare connection (partly open)

**Found by** a scenario with NATs, in virtual time.

**How it showed.** Behind a NAT that forgets a flow after 10 s, a move from a silent relay took 371 ms longer.

**Cause.** A spare spoke only every 25 s, which is all that a successor can afford for a large crowd.

**Fix.** It speaks after 4 ms for each viewer of the crowd, between 8 and 25 s, in both libraries.

**Test.** `TestAViewerBehindAForgetfulNATMovesAsFastAsAnother` in `internal/check/world`.

**Cost.** At relays of under 2,000 viewers, three times as many questions: at most about 250 a second.

**Open** for a NAT that forgets sooner than that, as one of 10 s does at a relay of over 2,500 viewers.

**Tried.** With a least interval of 2.5 s, the marked case of 3 s passed. That only moves the limit, and only at relays of under 2,000 viewers, whose spares then ask up to three times as often. It was not kept.
