# N-7: one case-insensitive pattern hung an event loop

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** ListTransactions with `(?i)` and U+1C80, from a user without ACLs, stopped an event loop for ever. A subscription with a
wide range did the same to the group coordinator.

**Cause:** RE2/J 1.8 follows the JDK's case mappings until they return to the first character, and those of U+1C80 to U+1C88 never do.

**Fix:** `RegexCost` refuses a case-insensitive pattern with any character from U+1C80 on, literal or escaped. A range needs such an end to
reach them, so the check does not depend on parsing classes.

**Test:** `RegexCostTest`, which also folds every accepted character.

**Cost:** Such patterns get INVALID_REGULAR_EXPRESSION even if they would have compiled. Topic names are ASCII.

**Of the same kind:** A class of thousands of Unicode classes or wide ranges compiles to one instruction, at a cost that nothing bounded.
Their number is now limited.

An independent check then stalled the transaction coordinator for 26 s with `(.*){400}b`. `BoundedMatcher` now limits the CPU time of a listing
or a subscription's refresh, and ListTransactions matches only the ids that its caller may see. RE2/J exposes no count of its steps, so this is
the one place where a coordinator reads a clock that is not an input.

The first limit, 2 microseconds per character, refused an ordinary subscription: 30 alternatives such as `.*tenant7-.*` on 10,000 topics. It is
now 10 (`RegexCostTest.acceptsTheMatchingCostOfALongListOfAlternatives`). A pattern just below that limit can occupy a coordinator for 5 s per
10,000 names of 50 characters.
