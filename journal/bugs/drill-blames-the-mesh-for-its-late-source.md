# A drill blames the mesh when a source with its own process runs late

**Found by** an independent test of the operator's tools.

**How it shows.** A drill's only source has `process: true`, and the drill's source processes are stopped for 5 s. The drill exits with 1 and reports a breach of P2. After 3 s it exits with 0, and counts the freezes against the mesh, as dcde4000 does.
Without `process` the harm is set aside and the exit code is 3, as docs/drills.md says.

**Cause.** `Mesh.Live` takes no pulse, and `trial.findLateness` passes such sources over.

**Fix.** Such a source takes its own pulse, and its frames tell the viewers, as the others' do. A pause that the scenario asks for is left out, since it would excuse the failover that it is there to test.

**Test.** `TestTheLatenessOfASourceWithItsOwnProcessIsSetAside`, in `internal/check/drill/judge`, and `TestOnlyAPauseThatThePlanLacksIsLateness`, in `load`.
