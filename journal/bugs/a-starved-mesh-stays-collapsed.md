# A mesh that was short of CPU stayed collapsed (not reproduced)

**Found by** [a void run](../independent-check.md) of 60 relays on one machine.

**How it showed.** Under 1% of the groups came, to the end of the run.

**Cause.** Not known. The machine may simply have stayed short.

**Fix.** None, unless it is [that of the gateways](reports-keep-a-gateway-overloaded.md).

**Test.** None.

**Tried.** The same 60 relays in virtual time, each on 15% of a core, with 100 channels and 1,200 viewers. All were starved to 3% of that from 1 s to 25 s, and 19 viewers played. 1,190 played 7 s after it, and all after 17 s. The death of 50 sources at one relay then harmed nobody. This was one run, with the gateways' fix.
