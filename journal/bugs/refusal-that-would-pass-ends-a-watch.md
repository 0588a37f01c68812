# A viewer stops for good on a token that a relay would take

**Found by** a tester who read the fix for [a browser that is not told of a refused token](browser-is-not-told-of-a-refused-token.md).

**How it showed.** Three of a viewer's four relays lacked a new key, or had clocks two hours fast. The viewer ended as `unauthorized`, and never asked the fourth.
It also ended if both of its relays got the key 3 s late, or if its token was valid 4 s later. Go viewers always did. That fix made browsers do so, which had played.

**Cause.** Three rejections were enough, however long the list. And every refusal counted, though waiting mends some.

**Fix.** A watch ends at once only if every listed relay rejects it. Otherwise it ends after 8 s, when each has had its turn and none has answered.
The libraries also read the relay's reason, which older relays give too. A token that is not valid yet is a lost connection to both. So is a missing or invalid one to a browser, and an unknown key to a Go viewer for 5 s.

A key that is late and another mesh's key look the same until the first comes, so no limit is right for both. A Go viewer must report the second as `ErrRefused`, and so gives up. A browser says `unavailable` with the reason, and goes on.

**Test.** `rejection_test.go` and `TestATokenIsGivenUpOnlyWhenEveryRelayRejectsIt` in `internal/policy/move`, `client/refusal_test.go`, and "a token whose key the relay gets late" in `test/interop/tokens.test.ts`.

**Cost.** A bad token is shown to the whole list. `ErrRefused` takes about 8 s for another mesh's token, or if a listed relay is down; the log has the reason at once. Publishers still give up after three relays.
A crowd spaces its dials, so it hears late of an expiry. In the model, with 5,000 viewers a relay, that took 0.9 s with four relays listed, 8 s with seven and 51 s with sixteen, where it had taken 0.5 s. The viewer says `unavailable` meanwhile.
