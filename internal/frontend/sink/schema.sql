-- stream is "custody", for containers, events and holds, or "records".
CREATE TABLE cursors (
    stream text PRIMARY KEY,
    cursor text NOT NULL DEFAULT '',
    updated_at timestamptz NOT NULL DEFAULT now(),
    source text NOT NULL,
    schema_version integer NOT NULL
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
    details_access text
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
    details_access text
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

-- Rows from another writer, such as a restore into these tables, do not match the cursor. The sink then copies again.
CREATE OR REPLACE FUNCTION reset_cursor() RETURNS trigger LANGUAGE plpgsql AS $$
BEGIN
    EXECUTE format('UPDATE %I.cursors SET cursor = DEFAULT WHERE stream = $1', TG_TABLE_SCHEMA) USING TG_ARGV[0];
    RETURN NULL;
END $$;
CREATE TRIGGER reset_cursor AFTER INSERT ON containers
    WHEN (current_setting('nerova.is_sink', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION reset_cursor('custody');
CREATE TRIGGER reset_cursor AFTER INSERT ON events
    WHEN (current_setting('nerova.is_sink', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION reset_cursor('custody');
CREATE TRIGGER reset_cursor AFTER INSERT ON holds
    WHEN (current_setting('nerova.is_sink', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION reset_cursor('custody');
CREATE TRIGGER reset_cursor AFTER INSERT ON records
    WHEN (current_setting('nerova.is_sink', true) IS DISTINCT FROM 'on') EXECUTE FUNCTION reset_cursor('records');
