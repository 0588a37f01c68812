# A manual failover can't be ended between programmes

**Found by** an independent test of the operator's tools.

**How it showed.** Under `failback: manual`, the main source finishes cleanly, and the standby 6 s later. `hitless take --auto` then fails with "this relay knows no source", and the next programme plays the standby. dcde4000 accepts the command, and plays the main source.

**Cause.** With no source, `server.take` (internal/daemon/admin) allows `--auto` only if a take is in force. A failover was once a take, and is now a failure.

**Fix.** `--auto` is accepted for any channel whose failback is manual.

**Test.** `TestAutoEndsAFailoverWhileNoSourceIsConnected`, in `internal/daemon/admin`.

**Cost.** A mistyped channel that matches such an entry gets no error.
