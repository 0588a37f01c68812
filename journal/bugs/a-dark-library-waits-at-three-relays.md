# A dark library waits at three relays

**Found by** an independent test of overload.

**How it showed.** In an outage, or at a site that had restarted, each library cost up to five times the packets of one that played.

**Cause.** It asked every relay of its site, and dialled those that were dead as often as if it had been alone.

**Fix.** In a crowd both libraries wait at one relay while their site lacks the channel, and space their dials. A relay that has just started rations a rush of returning viewers.

**Tests.** The traces `crowd-in-an-outage` and `crowd-at-a-dead-site`, in both languages; `TestASiteThatIsShortOfPacketsClimbsOut/libraries-restart`.

**Cost.** A crowd's library keeps a silent connection for up to 12.5 s. The Go library's knock adds a round trip at a relay that has failed.
