CREATE DOMAIN currency AS char(3) CHECK (VALUE ~ '^[A-Z]+ *$');
CREATE DOMAIN iban AS varchar(4);
CREATE DOMAIN ibans AS varchar(4)[];
CREATE TABLE payments (id int PRIMARY KEY, currency currency, account iban);
-- parameters: USD | DE12
INSERT INTO payments VALUES (1, $1::currency, $2::iban);
-- parameters: USDT
-- fails
INSERT INTO payments VALUES (2, $1::currency);
-- parameters: DE123
-- fails
UPDATE payments SET account = $1::iban WHERE id = 1;
-- parameters: USDT
-- fails
SELECT id FROM payments WHERE currency = $1::currency ORDER BY id LIMIT 1 FOR UPDATE;
-- parameters: USDT
-- fails
WITH i AS (INSERT INTO payments VALUES (2, $1::currency)) SELECT 1;
-- parameters: {DE12,DE123}
-- fails
SELECT $1::ibans::text;
-- parameters: {DE12,D}
SELECT $1::ibans::text;
-- parameters: US    | DE12   | DE123
INSERT INTO payments VALUES (3, $1::currency, $2::iban), (4, 'USDT'::currency, $3::text::iban) RETURNING currency::text, account::text;
-- parameters: US
SELECT id, $1::currency || '.', length($1) FROM payments WHERE currency = $1::currency;
-- parameters: USDT
SELECT $1::varchar(3);
CREATE DOMAIN fee AS numeric(6, 2);
-- parameters: 1.005
SELECT $1::fee, $1 * 100;
INSERT INTO payments VALUES (5, 'USDT'::currency, 'DE123'::iban), (6, 'EURO'::currency, 'FR123'::iban);
PREPARE by_account (iban) AS SELECT id FROM payments WHERE account = $1;
EXECUTE by_account ('DE12');
-- fails
EXECUTE by_account ('DE123');
PREPARE by_currency AS SELECT id FROM payments WHERE currency = $1::currency;
EXECUTE by_currency ('USD');
-- fails
EXECUTE by_currency ('USDT');
ALTER TABLE payments ADD note text;
-- fails
EXECUTE by_currency ('USDT');
SELECT id, currency::text, account::text FROM payments;
