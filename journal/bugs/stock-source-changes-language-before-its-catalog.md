# A stock source changes its language before its catalog (open)

**Found by** reading the design of languages.

**How it showed.** A source whose groups have no header changes a track's language, and sends its catalog later. Viewers get the new language meanwhile.

**Cause.** Only the catalog tells the language of such a group.

**Tried.** An edge refuses a group whose own header has another language, and one with no header that began before its track's last change. No relay can do more: until the catalog comes, the source has sent just what one that kept its language would.

**Test.** `TestAStockSourceThatChangesItsLanguageBeforeItsCatalog` in `internal/core`, marked as expected to fail.
