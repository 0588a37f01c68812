# The judge passes a region that a starved gateway has darkened

**Found by** a tester of crowded relays.

**How it showed.** `scenarios/faults/starved-gateway.yaml` said "held" for an older build that lost 3,755 groups.

**Cause.** Nothing was owed through a relay that runs under a fifth of the time, and the scenario's runs a tenth.

**Fix.** Groups are owed from a tenth on.

**Test.** "nothing from relays that run a tenth of the time", among the judge's planted breaches.

**Cost.** None.
