# In a user namespace `chgrp` fails. Copies silently lose their group

Case: `userns`. Section: 12. Status: open.

**Found by** an independent tester (a model) of the limits that the documents admit.

**How it showed.** `cp -p` of a project's file gave a copy with the user's own group.

**Cause.** Without privileges a user namespace maps one group.

**Fix.** None: the product has no privileges, and only a namespace can serve a tree at its own path.
