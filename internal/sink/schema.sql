-- stream is "custody", for containers, events and holds, or "records". checksum is the sum of the hashes of
-- the rows that the sink has written. While is_staged is set, both describe the tables nerova_staged_NAME.
CREATE TABLE cursors (
    stream text PRIMARY KEY,
    cursor text NOT NULL DEFAULT '',
    updated_at timestamptz NOT NULL DEFAULT now(),
    source text NOT NULL,
    schema_version integer NOT NULL,
    checksum bigint NOT NULL DEFAULT 0,
    is_staged boolean NOT NULL DEFAULT false
);

CREATE TABLE containers (
    container text COLLATE "C" PRIMARY KEY,
    holder text NOT NULL,
    owner text,
    state text,
    held_since timestamptz,
    location text,
    facility text,
    vessel text,
    voyage text,
    load text,
    with_outside_party boolean NOT NULL,
    outside_party text,
    last_event text,
    last_event_time timestamptz,
    last_event_position text COLLATE "C",
    details_access text,
    in_yard_since timestamptz
);

CREATE TABLE events (
    position text COLLATE "C" PRIMARY KEY,
    entry_index bigint NOT NULL,
    container text COLLATE "C" NOT NULL,
    action text NOT NULL,
    origin text NOT NULL,
    holder text,
    giver text,
    receiver text,
    commit_time timestamptz,
    event_type text,
    event_time timestamptz,
    event_time_text text,
    location text,
    facility text,
    vessel text,
    voyage text,
    load text,
    seals text[],
    remark text,
    with_outside_party boolean NOT NULL,
    outside_party text,
    details_access text,
    corrected_by text[]
);
CREATE INDEX ON events (container);

CREATE TABLE holds (
    position text COLLATE "C" PRIMARY KEY,
    container text COLLATE "C" NOT NULL,
    issuer text NOT NULL,
    scope text NOT NULL,
    reason text,
    details_access text,
    site text
);

-- PostgreSQL's text cannot hold U+0000. key has U+FFFD instead, and raw_key, which is otherwise empty, the exact bytes.
-- Such a key is cut at 1,536 bytes, so that both fit the index.
CREATE TABLE records (
    key text COLLATE "C",
    raw_key bytea,
    value bytea NOT NULL,
    document jsonb,
    version bigint NOT NULL,
    position text NOT NULL,
    time timestamptz,
    PRIMARY KEY (key, raw_key)
);
