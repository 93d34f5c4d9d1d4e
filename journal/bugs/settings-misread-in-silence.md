# Some settings were misread in silence

Case: `settings-misread-in-silence`. Status: fixed.

**Found by** an independent tester (a model).

**How it showed.** `storage-ops = 0100` meant 64, `packs-size = 8` kept no packs, and `mount = /a:/b` was one path.

**Cause.** Go reads a leading zero as octal, and the others were not looked at.

**Fix.** Numbers are decimal, and a colon before a slash parts two mounts. A size that holds no pack is reported. It is not refused, since a `site.conf` that an earlier release accepted must still open.

**Test.** `TestLeadingZerosMakeNoNumberOctal` and `TestAConfigurationIsReadAsPeopleTypeIt`. Only the case shows the size.
