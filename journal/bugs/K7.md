# K7: Time zones differ from PostgreSQL

Status: fixed

- **Found by:** independent comparison with PostgreSQL
- **Symptom:** `TimeZone = 'CET'` had no daylight saving time, `PGTZ=-5` gave +05, `MSK` ignored its history, `AT TIME ZONE` on a column was wrong near a change of rules, and a prepared literal followed a later zone.
- **Cause:** One function resolved names for the setting and for literals, which PostgreSQL looks up in opposite orders. Only `SET` converted a number. `Time.ZoneBounds` is approximate. A literal that depends on the zone stays a cast in the shared plan.
- **Fix:** The setting prefers IANA names and literals prefer abbreviations. Numbers are converted for every way to set the zone. Periods are followed from their reported start. A prepared statement reads its literals in the zone and at the time of its preparation, so `'now'` stays fixed as in PostgreSQL.
- **Cost:** None known; not measured.
- **Test:** `TestAgainstPostgreSQL/zones` and `TestZonePeriodsHaveOneOffset` in `internal/expr`; `TestMatchesPostgres/input_values.sql`, `prepared_literals.sql` and `TestParsedLiteralKeepsItsTimeZone` in `internal/integration/protocol`
