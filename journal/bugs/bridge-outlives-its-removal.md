# A bridge outlives its removal from the line-up

**Found by** the recorded check.

**How it showed.** A viewer kept the standby's rendition after the operator had taken `bridge` out of the line-up.

**Cause.** The line-up was asked only when a subscription began.

**Fix.** A new line-up ends each running bridge that it does not offer, as `unauthorized`.

**Test.** `TestAnyViewerMayHaveTheStandbysCopyOfABridgeOnly`, in `test/e2e`.

**Cost.** A reload visits every subscription once.
