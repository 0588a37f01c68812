# A relay's name is taken for a client's purpose

**Found by** a tester who read the fix for [refused newcomers](refused-newcomers-make-admitted-viewers-skip.md), which caused it. It was in no release.

**How it showed.** At a host such as `hitless-spare.relays.example.com`, the first packet of every source and mover on QUIC was read as a spare's, so a relay that wanted no spares would refuse them.
At `hitless-join.…`, a stock source was read as a newcomer. It was shown with a listener and real dials, not in a drill.

**Cause.** The first packet's purpose was found by searching the whole hello for each token, and the hello holds the host's name.

**Fix.** A token counts only with its length before it, after another token. The hello is not parsed, since clients cut it into pieces and the packet may lack some.

**Tests.** `TestARelaysNameIsNotTakenForAPurpose` in `internal/transport`, and `TestProtocolsAreReadOnlyFromTheirListInAWholeHello` in its `quic/packet`.

**Cost.** None.
