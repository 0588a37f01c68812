# A drill's relays read the operator's `HITLESS_CONFIG`

**Found by** an independent test of the operator's tools.

**How it showed.** With that variable set for `hitless token`, every drill failed with 'mesh.yaml has no relay "d"'. Any other setting reached the relays under test unseen.

**Cause.** The drill passed its whole environment on. So did `hitless demo`.

**Fix.** Both leave out every variable that starts with `HITLESS_`.

**Test.** `TestTheOperatorsSettingsDoNotReachADrillsRelays` in `internal/check/drill/fleet`.
