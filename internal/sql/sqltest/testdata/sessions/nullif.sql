SET TimeZone = 'America/New_York';
SELECT nullif(t, timestamptz '2023-03-12 07:30+00'), nullif(t, timestamptz '2020-01-01'), nullif(t, NULL::timestamptz), nullif(t, date '2023-03-12')
FROM unnest('{2023-03-12 02:30, 2023-03-12 00:00, NULL, infinity}'::timestamp[]) t;
SET TimeZone = 'Pacific/Apia';
SELECT nullif(d, timestamptz '2011-12-29'), nullif(d, timestamp '2011-12-30'), nullif(d::timestamptz, date '2011-12-29') FROM unnest('{2011-12-29, 2011-12-30}'::date[]) d;
