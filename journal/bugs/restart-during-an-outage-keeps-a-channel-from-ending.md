# A restart during an ingress's outage keeps a channel from ever ending

**Found by** a tester who read the fix for `ended` behind a partition.

**How it showed.** An ingress crashed with its source, and another relay restarted before it was back. The source returned under a new name and later finished,
but that relay still counted the first name as lost, and so said `unavailable` in place of `ended`. It passed that on whenever a link opened.
The same followed if the ingress was back at one neighbour before another had found its old link dead. Both were seen in virtual time.

**Cause.** A source that is out of reach keeps its place until its ingress is back without it, and a roster did not say which ingress that was.
In the second case the new life was taken for another relay with the same name.

**Fix.** An item that follows the roster names the ingress. A second life counts as another relay only after 3 s, as it does for the alarm.

**Tests.** `TestARelayThatRestartsLearnsOfEarlierLosses` and `TestARelayThatRestartsQuicklyIsNoTwinOfItself` in `internal/core/route`.

**Cost.** A message, `Stranded`, in protocol version 4.
