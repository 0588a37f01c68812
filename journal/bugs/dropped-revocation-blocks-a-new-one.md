# Dropping an old revocation blocks the new one in the same edit

**Found by** a tester of the operator's tools.

**How it showed.** A mesh file with no end marker ended in its list of revocations. One edit dropped the first and added another. The relay said that the file might have been cut short, and the newly revoked source stayed on the air.

**Cause.** The [guard against half a file](half-a-mesh-file-is-obeyed.md) doubted any revocation that was dropped from the last list, and a file in doubt changed nothing.

**Fix.** An entry was dropped on purpose if one that came after it is left. One that is listed twice counts where it first comes: a tester who read this fix found that half a file could otherwise lift the entries between.
A second tester found the same of a file that stops within `user-12` when `user-1` comes later, and a third when `user-12` is new or an entry has several lines. So a last line that has no end vouches for nothing, nor does an entry with which an earlier one begins. A file that is still in doubt adds its revocations to those in force, and the credentials are read again.

**Tests.** `TestADeliberateEditIsTakenAtOnceOrWithAnEndMarker`, `TestARevocationThatIsListedTwiceVouchesForNothingBetween`, `TestARevocationThatIsCutShortDoesNotPassForALaterOne` and `TestTheStartOfANewOrFoldedRevocationDoesNotPassForALaterOne` in `internal/daemon/config`, and `TestAFileThatMayBeCutShortStillRevokesAndLiftsNothing` in test/e2e.

**Cost.** Without the end marker, a list that is reordered and cut in one copy can lose an entry. In a file with no last newline, dropping the entry before the last needs the marker or SIGHUP, as dropping the last does.
