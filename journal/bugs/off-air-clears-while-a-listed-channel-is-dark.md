# `off_air` clears while a listed channel is still dark

**Found by** an independent test of the operator's tools.

**How it showed.** Both sources of a channel in the line-up were killed, and the relays were restarted one at a time. Only `missing_source` was left, so the critical alert resolved. It also resolved after an hour, and never fired for a channel whose sources had never come.

**Cause.** A channel with no source was off the air only while the relay remembered a loss.

**Fix.** A channel that the line-up awaits is off the air unless it has a source, or is known to have finished. A relay that is still starting does not say so.

**Cost.** Relays remember a finish for an hour. A part-time channel that is listed by its exact path, with `sources`, raises the alarm after that.

**Test.** `TestAChannelIsHeldToItsEntry` in `internal/daemon/admin`.
