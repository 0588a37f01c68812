# A bridge stays on the source that it should avoid

**Found by** the [recorded check](../recorded-check.md), and reproduced by an independent check of the tests.

**How it showed.** After the standby had stalled twice, the bridge kept the main source for 21 s, and so covered nothing. Once sources that relapse were damped, it had not returned after a minute.

**Cause.** A bridge waited out the same holds as a viewer's track. Those spare viewers a change of source, but nobody sees a bridge's.

**Fix.** A bridge goes back to the other source after the first hold and a trial, however often that has failed.

**Test.** `TestABridgeReturnsSoonToAStandbyThatKeepsStalling` in `internal/core`.

**Cost.** A bridge changes source twice at each stall of the standby.
