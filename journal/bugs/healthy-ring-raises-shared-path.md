# A healthy ring raises `shared_path`

**Found by** an independent test that ran a secured station from the manual.

**How it showed.** With the manual's four relays, 7 of 12 channels kept the risk at the far edge, with no fault, and no step in the runbook cleared it.

**Cause.** Of two equal paths to the main source, a hash chose the one through the standby's ingress. The risk compared the active route only with other
sources' routes. But an edge also holds a second path to the active source, so it was ready for the loss of any one relay, and the alarm was false.

**Fix.** The risk is raised only if one relay is on every working route that the edge holds, that second path included. To break the tie by the standby's place
was not built: a standby that came, went or flapped would then move the healthy active path, and unequal costs would still raise the alarm. It costs nothing.

**Test.** `TestAPathIsSharedOnlyIfOneRelayIsOnEveryRoute` in internal/core.
