# A host file accepted an IPv6 zone with shell characters
Case: none. Section: 1. Status: fixed.

**Found by** a model, by reading the code.

**How it showed.** `fe80::1%$(id)` passed for an address.

**Cause.** Go's parser takes any text for a zone.

**Fix.** A zone must be a plain name.

**Test.** `TestTheZoneOfAnAddressIsAPlainName`, seen to fail without the fix.
