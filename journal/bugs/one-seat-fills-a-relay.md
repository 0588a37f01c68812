# A token with one seat takes all of a relay's room

**Found by** an independent test of the transports.

**How it showed.** One connection subscribed and cancelled 20 times a second, and ten of ten newcomers were refused.

**Cause.** A seat that has drawn a group stays taken until its period is over, but the token's seat was given back at once.

**Fix.** The token counts those seats too, over all of its sessions. While it holds twice its seats, a new subscription waits for one to be freed.

**Test.** `TestATokenThatComesAndGoesHoldsNoMoreThanTwiceItsSeats` (internal/session/viewer).

**Cost.** A viewer whose token has seats, and who changes channel about four times within a period, waits for the rest of that period.

**Tried, and left.** Refusing with `limit` would hit honest viewers. Counting every seat for a whole period, whether or not the relay kept it, slowed viewers who reconnect.
