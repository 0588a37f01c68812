# A referral that is no address crashes a Go viewer

**Found by** a tester who read the fix for [a crowded relay's pause](crowded-relays-pause-breaks-the-three-seconds.md).

**How it showed.** In virtual time, a relay named the neighbour `c:https`. The viewer's process panicked when it moved there. Our relays check their own addresses, so it takes a faulty one.

**Cause.** The list for `others=` parses the URL that is being dialled, and took it to be sound. A referral's address was checked only for its colon.

**Fix.** The library ignores a neighbour whose URL does not parse, as the browser library does.

**Test.** `TestAReferralThatIsNoAddressIsIgnored` in `client`.
