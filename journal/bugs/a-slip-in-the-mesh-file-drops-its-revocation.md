# A slip in the mesh file drops the revocation that came with it

**Found by** an independent test of the operator's tools.

**How it showed.** One edit revoked a token and misspelt a source in the line-up. The token's viewer played on. The runbook's own steps for revoking a relay did the same, if the line-up still named that relay.

**Cause.** Revocations were taken from a file whose credentials failed to load, or that might be cut short, but not from one that failed to parse.

**Fix.** `config.Salvage` reads the revocations in `defaults` with each section of the file parsed alone, and each key alone. They are flooded and saved like any others, and such a file lifts none.

**Tests.** `TestAFileWithAMistakeStillRevokes` has nine kinds of slip. `TestASlipInTheMeshFileHoldsUpNoRevocation` has real relays.

**Cost.** A revocation in a file that was a mistake as a whole holds until a whole, newer file drops it.

**What remains.** Bad YAML within `defaults` itself can't be read. `hitless_reload_failed` then says so.
