# An outage that ends turns admitted viewers out

**Found by** a tester who read the fix for [slow lines](slow-lines-are-taken-for-a-full-port.md).

**How it showed.** In virtual time, 30 viewers came to a relay whose network was slow for their first 5 to 16 s, and then carried ten times their load. 12 to 26 of them were ended with `overloaded`.

**Cause.** The trial left half of them out, the network healed, and the rest played. That passed for proof of a full port.

**Fix.** After such a trial everybody is sent groups again, and the rate is cut only if the losses return. Only those who were left out are then turned out, since the others have just lost groups too.

**Test.** `TestAnOutageThatEndsDuringATrialTurnsNobodyOut`, in `internal/session/viewer`.

**Cost.** A port that really is overfilled stays so for about 6 s longer.
