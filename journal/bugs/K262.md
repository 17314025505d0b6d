# K262: An upgrade changes stored definitions with quoted `substring` positions

Status: fixed

- **Found by:** independent testing of the operator's tools
- **Symptom:** After an upgrade from 0.1.0, `CHECK (substring(iban, '1', '2') = 'DE')` accepted every row, and such a view returned NULL.
- **Cause:** Since [K195](K195.md), the literals are a pattern and an escape, as in PostgreSQL. The catalog stores SQL text, so that rule applied to old definitions too.
- **Fix:** Decoding a relation or a backup of version 1 adds casts to such calls in views, checks and defaults. The next change of the relation stores them.
- **Cost:** The casts show in the definition. A relation that 0.2.0 has altered or restored has version 2, and must be recreated by hand.
- **Same kind:** 96,740 calls and operators with mixed literals ran on 0.1.0 and on this code. Of the 5,322 that 0.1.0 accepts, the other differences were corrections to PostgreSQL's result: last digits of floats, `real IN`, and the padding and type of `char(n)`.
- **Test:** `TestOnlyDefinitionsOfVersion1HaveQuotedSubstringPositions` in `internal/sql/catalog`
