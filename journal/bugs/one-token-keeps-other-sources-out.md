# One token keeps every other source out of a relay

**Found by** a tester of access and operations.

**How it showed.** Twenty sessions announced 20,000 channels under one token's prefix. Another channel's source then got no route at that relay. Fourteen such relays would have filled the mesh.

**Cause.** There were limits for a session and for a relay, and none for a token.

**Fix.** A token may have 20,000 sources at a relay, and the relay takes 30,000. While the mesh has three quarters of its limit, a token gets 64 at each relay.

**Tests.** `TestFloodOfChannelsKeepsNoOtherSourceOut` in `test/e2e`; `TestOneOwnerLeavesRoomForOthersSources` in `internal/core/quota`.

**Cost.** A mesh with over 196,608 sources needs a token for every 64 more at a relay. Two tokens can still fill a relay between them, so revoke one that misbehaves.
