# A revocation ends with the relay that listed it, or at a restart

**Found by** an independent check of a broadcast's faults, and a test of backup and restore.

**How it showed.** A token that one relay's file revoked worked again at the others once that relay died. A relay that restarted with an old or half-copied file accepted it too, and so did every recorder whose own file lacked it. A relay whose credentials did not load applied no new revocation at all.

**Cause.** Relays held each other's lists only while in reach, and only in memory.

**Fix.** [Revocations are flooded and saved](../revocations.md), and a recorder asks its relays for them. That entry has the options and the cost.

**Tests.** `TestARevocationOutlastsTheOnlyRelayThatListedIt`, `TestAnOldOrHalfFileAtAStartLiftsNoRevocation`, `TestARevocationAppliesThoughTheCredentialsDoNotLoad` and `TestARecorderRefusesWhatOnlyTheRelaysKnowToBeRevoked`, in test/e2e, and the seeded model in core/revocation.
