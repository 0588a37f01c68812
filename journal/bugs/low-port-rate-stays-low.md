# A port rate that was found low stays low, and an idle relay refuses viewers

**Found by** a review of viewers' sessions and the transports.

**How it showed.** Seven viewers shared a 30 Mbit/s line, and left. The relay then admitted 3 to 7 stock viewers on a fast line, for good.

**Cause.** Only eight probes above the rate within 6 s could raise it, which so few viewers of whole groups never give.

**Fix.** A rate under 150 Mbit/s rises by 5% a reading while it keeps viewers out and has met no queue for 30 s. Refusals before the handshake count, and those for the cores or memory do not.

**Tests.** `TestARateThatWasFoundTooLowRecovers`, in `internal/core/room`.

**What failed.** Raising it whenever no queue was seen took a true 50 Mbit/s to 155 in two quiet minutes, and the next crowd overfilled it. `TestASmallPortIsNotOverfilledAfterAQuietSpell` guards against that.

**Cost.** The first few who ask are still refused: 2 to 12 of 140 in simulation.
