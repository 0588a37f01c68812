# Sessions keep rights that an edit has taken away

**Found by** an independent test of the guards, and a review of the manual.

**How it showed.** A source stayed at a relay that had become a pool's, where the others shun it, so newcomers got nothing. Viewers kept a channel that was no longer public. A source that a pool's edge refused was told that its token was at fault, if the mesh had a public prefix.

**Cause.** Both rights were settled when the session began.

**Fix.** A grant reads them from the credentials in force, and each reload reviews the sessions.

**Tests.** `TestASourceLeavesARelayThatJoinsAPool`, and `TestAChannelThatStopsBeingPublicClosesOnlyItsViewersWithNoToken`. **Cost:** a walk over the subscriptions at each reload.
