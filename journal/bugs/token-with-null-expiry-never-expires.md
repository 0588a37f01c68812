# A token with `"exp": null` never expires

**Found by** a tester of access and operations.

**How it showed.** JavaScript writes that for `NaN`. A token with `"aud": []` was taken too, by any mesh.

**Cause.** The JWT library reads null, and an empty list, as an absent claim.

**Fix.** `exp`, `nbf` and `aud` may not be null, and `aud` may not be empty.

**Test.** `TestWhatClaimsAllow` (internal/auth).

**Cost.** An issuer that writes null for the claims that it leaves unset must leave them out.
