# `revoked-relays` does nothing to a relay that has its own entry

**Found by** an independent test of the guards.

**How it showed.** An edge matched a pool, and had an entry of its own for its `egress`. Listed under `revoked-relays`, it kept its links, viewers and HLS sessions, and nothing said so.

**Cause.** Only the match against a pool read the list.

**Fix.** A revoked relay counts as removed, whatever lists it, and the revocation is [flooded](../revocations.md). `hitless check` warns of a name that matches nothing, which is probably a slip.

**Tests.** `TestARevokedRelayIsShutOutThoughItHasAnEntryAndAPeerHasAnOldFile`, and `TestARevokedRelayIsNeitherTrustedNorDialledAndASlipInItsNameIsReported`. **Cost:** none.
