SELECT timestamptz '2024-01-01 12:00 SAST', timestamptz '2024-07-01 12:00 WAT', timestamp '2024-01-01' AT TIME ZONE 'NPT'
SELECT t, count(*) OVER (ORDER BY t RANGE '1 hour' PRECEDING), count(*) OVER (ORDER BY t DESC RANGE BETWEEN '1 day 30 minutes' PRECEDING AND '23 hours' FOLLOWING) FROM (VALUES (time '00:10'), ('01:00'), ('01:30'), ('23:50'), (NULL)) v (t) ORDER BY t
SELECT timestamp '2024-01-01' = ANY (ARRAY[date '294277-01-01', NULL, '2024-01-01']), timestamp '2024-01-01' < ALL (ARRAY[date '294277-01-01'])
