# A slate retries for ever a name that is too long for it

**Found by** an independent test of the guards.

**How it showed.** For a path of 505 to 512 bytes it was refused as `limit`, and dialled again and again.

**Cause.** The mesh adds 8 bytes to the path, after the library's own check.

**Fix.** The library refuses it at once, and names the limit.

**Test.** `TestASlateForAChannelWhoseNameIsTooLongForOneIsRefusedAtOnce` in client.
