# A recorder denies a channel that it has saved

**Found by** a test as a new user.

**How it showed.** Once a channel was out of its arguments, it answered that it had nothing of it.

**Cause.** It looked only among the channels that it named.

**Fix.** It serves any channel that the store has, to a token that allows it.

**Tests.** `TestAChannelThatIsNoLongerNamedStillPlays`, in `internal/clients/record`.

**Cost, and what is left.** A request for an unknown channel takes a listing.
