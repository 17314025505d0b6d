-- Changes that alter the answer of every ledger query, and unbalance some accounts.
UPDATE accounts SET balance = balance + 17 WHERE account_id = 1;
UPDATE accounts SET balance = balance - account_id WHERE account_id % 97 = 0;
UPDATE merchants SET category = 'other', risk_tier = 3 WHERE merchant_id % 7 = 1;
UPDATE transfers SET status = 'disputed', card_country = NULL, fee = fee * 1.5 WHERE transfer_id % 53 = 0;
DELETE FROM entries WHERE transfer_id % 71 = 0 AND amount > 0;
DELETE FROM transfers WHERE transfer_id IN (SELECT transfer_id FROM transfers ORDER BY amount DESC, transfer_id LIMIT 20);
INSERT INTO entries SELECT 1, created_at + interval '1 day', -transfer_id, amount, currency FROM transfers WHERE transfer_id > 14970;
