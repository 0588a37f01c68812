# Some ways of listing a token revoke nothing, and another logs it

**Found by** a tester of access and operations.

**How it showed.** `token=ID`, a URL with `?jwt=`, and `HITLESS_TOKEN=...` revoked nothing, in silence. `revoked-tokens: TOKEN, OTHER` failed the reload with an error that quoted the token, which was still good.

**Cause.** Entries were split only at spaces and commas, and errors quoted values as they stood.

**Fix.** A token is found anywhere in an entry, with or without its signature, and an id after a label or within quotes. `hitless check` warns of a token that is cut too short to identify. Every problem of a mesh file has its tokens taken out.

**Test.** `TestATokenIsRevokedHoweverItIsPasted` and `TestATokenIsRevokedAndHiddenHoweverItsIssuerSpacesItsJSON` (internal/auth); `TestNoMistakeOrWarningQuotesAToken` and `TestAPartOfATokenIsReportedUnlessItRevokes` (internal/daemon/config).

**Cost.** The other words of a pasted line count as ids too, so `subject=main` would also revoke a token whose id is `main`.

**Tried, and left.** Looking only for `eyJ` missed tokens whose JSON starts with white space. Splitting at every `=` and `:` would make the id `van:7` revoke the id `7`.
