# One file closes a recording, or stops `--keep`

**Found by** an independent test of the recorder, and a review of what the code assumes.

**How it showed.** One damaged inode gave 503 for every span that touched its folder. One file that could not be removed kept all later ones.

**Cause.** A listing and a sweep each failed whole at their first error.

**Fix.** The store tells a damaged file from an outage. Such a file is a gap, and is read again after a minute. A lost header comes from a neighbouring page. A sweep goes on past what it can't remove.

**Tests.** `TestOneUnreadableFileCostsOnlyItself`, `TestAFileThatCannotBeRemovedKeepsNoOther`, in `internal/clients/record`.

**Cost, and what is left.** None was seen.
