-- The sinks write each row exactly once, so the tables need no unique constraint.
CREATE TABLE sessions (
    id bigint GENERATED ALWAYS AS IDENTITY,
    viewer text NOT NULL,
    started_at timestamptz NOT NULL,
    ended_at timestamptz NOT NULL,
    playing_ms bigint NOT NULL,
    buffering_ms bigint NOT NULL
);

CREATE TABLE rebuffering (
    id bigint GENERATED ALWAYS AS IDENTITY,
    title text NOT NULL,
    cdn text NOT NULL,
    minute timestamptz NOT NULL,
    playing_ms bigint NOT NULL,
    buffering_ms bigint NOT NULL,
    ratio double precision NOT NULL
);
