# N-12: an ordinary pattern with several repetition counts was refused

**Found by:** an independent test of security, settings and memory bounds.

**How it showed:** A subscription to names with a date and a UUID got INVALID_REGULAR_EXPRESSION.

**Cause:** The estimate of the expanded size multiplied all counts, also those that follow each other.

**Fix:** `RegexCost` multiplies a count only with its operand. After a character class whose end it cannot tell, it multiplies everything
before.

**Test:** `RegexCostTest.acceptsAnOrdinaryPattern`.

**Cost:** None.

**Of the same kind:** ListTransactions uses the same check.
