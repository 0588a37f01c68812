# No alert when the link to a relay without an address is down

**Found by** a tester of the operator's tools. 9e1a9ae has it too.

**How it showed.** When a relay that only dials out died, its peer's `hitless_link_up` series vanished and never became 0. So `HitlessLinkDown` did not fire, though `hitless status` showed the link as down.

**Cause.** The metrics listed the links that are up or being dialled. Only the status added the peers that are expected to dial.

**Fix.** Both use the status's list.

**Test.** `TestTheLinkToARelayThatOnlyDialsIsSeenToBeDown` in `test/e2e`.

**Cost.** A relay that is in the mesh file and is switched off now raises that alert.
