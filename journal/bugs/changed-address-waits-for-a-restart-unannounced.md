# A relay gives no warning that a changed `address` waits for a restart

**Found by** a tester of the operator's tools.

**How it showed.** After a reload that changed a relay's own `address`, it logged `reloaded` and went on telling near relays the old one, by which they refer viewers to it. Other settings that wait for a restart get a warning.

**Cause.** The address was not among the settings that a reload compares.

**Fix.** It is, if it is the one by which viewers know the relay. Peers dial the new address at once, as before.

**Test.** `TestARelayWarnsThatItAdvertisesItsOldAddressUntilARestart` in `test/e2e`.

**Cost.** None.
