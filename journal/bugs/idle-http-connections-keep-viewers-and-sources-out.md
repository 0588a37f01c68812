# Idle HTTP connections keep viewers and sources out

**Found by** a tester of access and operations.

**How it showed.** A relay had 1,000 open files. A client with no token claimed to be a source, asked for `/readyz` once on each of 965 connections, and kept them.
Viewers and sources with good tokens were refused at their hellos.

**Cause.** Only connections that had sent no hello were ever put out.

**Fix.** From 85% of the files, each new connection closes the two that have been idle for the longest: strangers, and HTTP connections with no allowed request in progress.
From 94% it also takes sessions that have no seat and no channel and are no spares; sooner, a crowd that waits for a channel would churn. They are left their first second, so that a crowd doesn't push out its own members, unless they hold a quarter of the files.

**Test.** `TestFloodOfIdleConnectionsLeavesFilesForOthers` in test/e2e. Without the fix the others get in after 60 s, when the connections time out.

**Cost.** Near the limit, a player's or a cache's kept connection is closed, and so is a session that only waits for a channel.
