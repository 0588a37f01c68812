# `token --stream-key` makes the key file unreadable

**Found by** an independent test of the operator's tools.

**How it showed.** The file held `[]`, an indented list, or a last line of three dots. The command printed a key and exited with 0, and no ingest could read the file afterwards.

**Cause.** `AddKey` checked the file before it appended, and not after.

**Fix.** It parses the result first, and requires every old key and the new one. Where the list can't go on, it starts a new YAML document, which ingests have always read. It holds a lock meanwhile, and cuts a failed write off again. Replacing the file by a rename was rejected, since that changes its owner and is not seen through a container's mount of the file.

**Test.** `TestAddingKeysLeavesEveryFormOfTheFileReadable` and `TestAKeyFileThatCannotTakeAKeyIsLeftAlone` in `internal/clients/ingest`.
