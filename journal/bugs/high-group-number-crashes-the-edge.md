# One high group number crashes every edge that has a viewer of the channel

**Found by** a review of the core, before the fixes began.

**How it showed.** `panic: value doesn't fit into 62 bits`, after a source finished at group 2^62-1, or after a catalog numbered 2^62-2 changed twice more.

**Cause.** The end reply names the next number, a changed catalog is numbered upwards, and `quicvarint.Append` panics past 62 bits.

**Fix.** Package `lite` writes every integer through one function that saturates. An ingress refuses group 2^62-1 as malformed. A state track's numbers start no higher than 2^61.
The other callers of `quicvarint` were read: `media.AppendFrame` gets only differences that were parsed as varints or bounded first, and `qmux` only its own counts and parsed varints.

**Tests.** `TestNumbersBeyond62BitsAreSentAsTheHighest` and `TestAGroupNumberWithNoSuccessorIsRefused` in `internal/format/lite`; `TestStateNumbersStayWithin62Bits` in `internal/core`.
`TestExtremeValuesFromAPeerCauseNoPanic` looks for more of the kind, and has found none.

**Cost.** A source that uses the very last number loses its session.
