# SIGTERM does nothing while a read of the mesh file hangs

**Found by** a tester of the operator's tools. 9e1a9ae has it too.

**How it showed.** With a pipe in place of the mesh file, as a stand-in for a hung mount, the relay was still ready 35 s after SIGTERM. systemd would have killed it.

**Cause.** The goroutine that reads the files each second was the one that waited for the signal.

**Fix.** The files are followed on a goroutine of their own, which nothing waits for.

**Test.** `TestARelayDrainsWhileAReadOfItsFileHangs` in `test/e2e`.

**Cost.** None. A relay still can't see changes while the read hangs, and `reload_failed` doesn't say so.
