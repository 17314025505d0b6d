CREATE TABLE merchants (
    merchant_id bigint PRIMARY KEY,
    name        text     NOT NULL,
    category    text     NOT NULL,
    country     text     NOT NULL,
    risk_tier   smallint NOT NULL
);

CREATE TABLE accounts (
    account_id      bigint PRIMARY KEY,
    kind            text   NOT NULL,  -- 'customer' or 'merchant'
    currency        text   NOT NULL,
    country         text   NOT NULL,
    opening_balance bigint NOT NULL,
    balance         bigint NOT NULL
);

CREATE TABLE transfers (
    merchant_id       bigint        NOT NULL,
    created_at        timestamptz   NOT NULL,
    transfer_id       bigint        NOT NULL,
    debit_account_id  bigint        NOT NULL,
    credit_account_id bigint        NOT NULL,
    amount            bigint        NOT NULL,
    fee               numeric(18,4) NOT NULL,
    currency          text          NOT NULL,
    channel           text          NOT NULL,
    status            text          NOT NULL,
    card_country      text,
    risk_score        smallint      NOT NULL,
    reference         text          NOT NULL,
    PRIMARY KEY (merchant_id, created_at, transfer_id)
);

CREATE TABLE entries (
    account_id  bigint      NOT NULL,
    created_at  timestamptz NOT NULL,
    transfer_id bigint      NOT NULL,
    amount      bigint      NOT NULL,  -- negative for the debit entry
    currency    text        NOT NULL,
    PRIMARY KEY (account_id, created_at, transfer_id)
);

-- One row, written when loading has finished.
CREATE TABLE ledger_dataset (
    seed           bigint PRIMARY KEY,
    merchant_count bigint      NOT NULL,
    account_count  bigint      NOT NULL,
    transfer_count bigint      NOT NULL,
    end_time       timestamptz NOT NULL,
    deleted_count  bigint      NOT NULL DEFAULT 0  -- the oldest transfers, which retention has deleted
);
