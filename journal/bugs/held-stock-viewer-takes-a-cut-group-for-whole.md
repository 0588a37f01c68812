# A stock viewer that is held as a channel ends takes a cut group for a whole one

**Found by** a tester who stopped an @moq/net viewer's process for 2.7 s across a channel's end.

**Cause.** The relay reset the last group at its deadline, and sent the subscription's FIN 300 ms later. The viewer woke to both at once, and that library closes its open groups cleanly on a FIN.

**Fix.** For a client that takes no notices, the pause before the FIN begins when it has answered a ping. One that doesn't answer for a minute gets `timeout`, and no FIN.

**Tests.** `stock_test.go` in `internal/session/send`, and the last test of `test/interop/moq-net.test.ts`, which fails with ae1f77f5's relay.

**Limit.** A browser's network process answers for a page that is held. Over WebTransport, the relay can't tell that such a page has yet to read.
