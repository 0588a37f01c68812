# `hitless init` overwrites a running relay's credentials

**Found by** an independent test of the operator's tools.

**How it showed.** `hitless init --config trial.yaml a=HOST` was run in a relay's directory. `ca.crt` and `relays/a` then belonged to a new authority. The relay reloaded them, and its clients refused it.

**Cause.** `Mesh.Init` looked only for the two secrets, which no relay has. `hitless drill credentials` called it too.

**Fix.** `Init` refuses a directory with any credentials, for all three commands that call it. It keeps a marker, `.hitless-unfinished`, while it runs. So a rerun knows the remains of an interrupted run from somebody's mesh, and writes only what is missing.

**Test.** `TestNoNewMeshStartsAmongAnothersCredentials` and `TestAnInterruptedInitIsFinishedByARerun` in `internal/cli`.
