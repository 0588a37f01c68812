# A drill overwrites the operator's `mesh.yaml`

**Found by** an independent test of the operator's tools.

**How it showed.** `hitless drill relays` was run with a listed channel in a mesh's directory. `mesh.yaml` then held the drill's relays.

**Cause.** The drill wrote its line-up to `mesh.yaml` in `--out`, which is `.` by default.

**Fix.** The file is named for the scenario's digest and the shard, so it can replace only its own earlier copy. Records are now renamed into place too.

**Test.** `TestADrillLeavesTheOperatorsMeshFileAlone` in `internal/cli`.
