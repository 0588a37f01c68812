# A web page can get past the admin port's guard

**Found by** a tester of access and operations.

**How it showed.** The check of `Host` was skipped unless `User-Agent` began with `Mozilla/`, and a request from another site could start `/debug/pprof/trace`.

**Cause.** The guard trusted a header that a page may set, and ignored where a request came from.

**Fix.** On loopback, `Host` must be `localhost`, the machine's name or an address, for every client that may be a browser. A page can't set `Accept-Encoding`, so a request with none, or with Go's bare `gzip`, is not one. A request that the browser marks as another site's is refused, unless it follows a link to something other than a profile.

**Test.** `TestAWebPageGainsNothingByAnotherUserAgentAndStartsNoProfile` and `TestCommandsReachLoopbackUnderAnyName` (internal/daemon/admin).

**Cost.** Other clients of `/status` or `/routes`, such as wget, must say `localhost` or an address, and so must a proxy that serves them.

**Tried, and left.** Holding every client to the rule shut out curl and `hitless status` under a machine's full name, which often resolves to loopback there. `/healthz`, `/readyz` and `/metrics` keep the test of `User-Agent`, so that probes and scrapes through a proxy go on working. They name no channel. `Sec-Fetch-Site` alone would not do: browsers don't send it to a plain HTTP name.
