# A publisher replaces itself, and stops for good

**Found by** a tester of the client libraries.

**How it showed.** Two listed URLs led to one relay. The first connection was held up for 1.5 s, the second took the name, and the publisher returned `ErrReplaced`.

**Cause.** It took every replacement for a rival's.

**Fix.** A replacement is put down to another of its own connections if that announced the channel and was not known to have been heard first. That includes one given up in the last 30 s, whose announcement may still arrive; each excuses one replacement. Looking only at open connections missed those.

**Test.** `TestAPublisherWithTwoURLsForOneRelayDoesNotReplaceItself`, in `client`, holds the line at each point of the handshake, and then starts a real rival.

**Cost.** The relay does not say who took the name. So a real rival that starts within 30 s of such a race can be the one that is stopped, once.
