# A backup that is unpacked over a new recording hides it

**Found by** an independent test of the operator's tools.

**How it showed.** A disk was lost, and the recorder began again on an empty one. The backup was unpacked there. All that had been saved meanwhile was no longer listed, if the channel had had a new count before the backup.

**Cause.** Both recordings begin with `runs/0`, so the backup's replaces the only record of how the new groups are numbered.

**Not fixed.** A first index from the clock would keep both files. But two recorders agree on a run by racing for one name, runs are found by asking for the next index, and the two recordings' numbers may overlap. The manual now says to restore only into an empty place. `TestABackupThatIsUnpackedOverANewRecordingHidesNoneOfIt`, in `internal/clients/record`, is marked.
