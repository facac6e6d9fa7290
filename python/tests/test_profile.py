import dataclasses
from pathlib import Path

import pytest
from sandbox import Sandbox

from nerova import Client, ProfileError, Put, StatusCode, StatusError, Transaction, load_profile

PROFILE = 'ca_file = "ca.pem"\ntoken_file = "token"\n[[nodes]]\nhttp_url = "https://127.0.0.1:1/"\n'


def write_profile(directory: Path, text: str) -> Path:
    (directory / "token").write_text("nrv_SECRET\n")
    (directory / "profile.toml").write_text(text, encoding="utf-8-sig", newline="\r\n")
    return directory / "profile.toml"


def test_paths_start_at_the_profile(tmp_path: Path) -> None:
    profile = load_profile(write_profile(tmp_path, PROFILE))
    assert (profile.token, profile.ca_file) == ("nrv_SECRET", tmp_path / "ca.pem")
    assert "SECRET" not in repr(profile)


@pytest.mark.parametrize(
    ("old_text", "new_text", "expected"),
    [
        ("token_file", "tokenfile", "unknown field 'tokenfile'"),
        ('"token"', "1", "token_file has type int"),
        ('"token"', '"absent"', "No such file"),
        ('token_file = "token"', "", "expected token"),
        ('token_file = "token"', 'token = "“nrv_A”"', "not printable ASCII"),
        ("https", "http", "expected one or more https"),
        ("[[nodes]]", "[[nodes]", "line 3"),
        ("ca.pem", "token", "ca_file .*token"),
    ],
)
def test_invalid_profile_names_its_cause(tmp_path: Path, old_text: str, new_text: str, expected: str) -> None:
    with pytest.raises(ProfileError, match=expected):
        Client(write_profile(tmp_path, PROFILE.replace(old_text, new_text)))


def test_node_of_another_company_refuses_the_call(consortium: Sandbox) -> None:
    profile = dataclasses.replace(load_profile(consortium.get_profile_file("port1")), company="carrier1")
    with Client(profile) as client, pytest.raises(StatusError, match="belongs to port1") as raised:
        client.submit(Transaction(put=Put(key="booking", value=1)))
    assert raised.value.code == StatusCode.PERMISSION_DENIED
