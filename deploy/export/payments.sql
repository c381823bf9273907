-- The rows of `kestrel export --csv`. docs/export.md explains the columns.
create table if not exists payments (
    height bigint not null,
    index integer not null,
    leg smallint not null,
    time timestamptz not null,
    kind text not null,
    refusal text,
    -- Ids and the amounts of refused requests may take all of 64 bits.
    payer numeric(20),
    payee numeric(20),
    from_account numeric(20),
    to_account numeric(20),
    amount numeric(20),
    paid bigint not null,
    currency text,
    from_balance bigint,
    to_balance bigint,
    payment_id uuid,
    about uuid,
    hold numeric(20),
    lifetime_ms numeric(20),
    reason text,
    date date,
    reference text,
    details bytea,
    cursor text not null,
    primary key (height, index, leg)
);
