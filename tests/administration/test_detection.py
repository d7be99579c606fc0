"""Quarantine and detector settings, from the command to the signed roster."""

import shutil

import pytest

from quakemesh.errors import InputError
from quakemesh.seismology.settings import DEFAULT_SETTINGS, SETTING_RANGES
from support.administration.organizer import NODE_IDS, PASSPHRASE_INPUT

SETTING_NAME, (_, SETTING_MAX) = next(iter(SETTING_RANGES.items()))


def apply_settings(organizer, text):
    (organizer.root / "settings.toml").write_text(text)
    return organizer.run_command("apply-settings", organizer.root / "settings.toml")


def test_shadow_mode_is_signed_and_survives_the_restoration_of_an_earlier_backup(organizer):
    backup_file, roster_file = organizer.root / "network.backup", organizer.root / "roster.bin"
    organizer.register_members(*NODE_IDS)
    assert not organizer.publish_roster().is_shadow_mode
    organizer.run_command("backup", backup_file, standard_input=PASSPHRASE_INPUT)
    organizer.run_command("mode", "shadow", "--yes")
    roster_file.write_bytes(organizer.publish_roster().data)
    shutil.rmtree(organizer.directory)
    organizer.restore_backup(backup_file, roster_file)
    assert organizer.read_roster().is_shadow_mode
    assert all("Shadow mode" in organizer.run_command(name) for name in ("mode", "list"))
    organizer.run_command("mode", "live", standard_input="y\n")
    assert not organizer.publish_roster().is_shadow_mode


def test_quarantine_covers_later_nodes_of_the_site_and_is_reversible(organizer):
    organizer.register_members(*NODE_IDS)
    first = organizer.publish_roster()
    organizer.run_command("quarantine", "site-1", "site-3", "--reason", "road works")
    organizer.import_members("node_id,site_id,latitude,longitude,elevation_m\nattic,site-3,37.82,-122.2,9\n")
    organizer.register_members("attic")
    assert organizer.publish_roster().quarantined_indexes.tolist() == [1, 3, 8]
    assert "6 enrolled, 3 quarantined" in organizer.run_command("list")

    organizer.run_command("release", "site-3", "site-1")

    roster = organizer.publish_roster()
    assert all(roster.get_member(index) == first.get_member(index) for index in range(len(first)))
    history = organizer.run_command("history")
    assert "quarantine site-1, site-3: 'road works'" in history
    assert "release site-3, site-1" in history


def test_quarantine_that_leaves_no_quorum_needs_confirmation(organizer):
    organizer.register_members(*NODE_IDS[:5])
    assert "Too few nodes" not in organizer.run_command("quarantine", "site-0")
    assert "Too few nodes" in organizer.run_command("quarantine", "site-1", standard_input="y\n")


@pytest.mark.parametrize("distant_count", [2, 4])
def test_quarantine_that_leaves_one_town_without_a_quorum_needs_confirmation(organizer, distant_count):
    rows = [f"far-{index},far-{index},38.2{index},-122.2,0\n" for index in range(distant_count)]
    organizer.import_members("node_id,site_id,latitude,longitude,elevation_m\n" + "".join(rows))
    organizer.register_members(*NODE_IDS[:5], *(f"far-{index}" for index in range(distant_count)))
    assert "Too few nodes" not in organizer.run_command("quarantine", "site-0")
    assert "a quake near home-" in organizer.run_command("quarantine", "site-1", standard_input="y\n")


@pytest.mark.parametrize(
    ("arguments", "expected_message"),
    [
        (("quarantine", "site-0", "nowhere"), "no node has site_id 'nowhere'"),
        (("quarantine", "home-2"), "that is a node at site 'site-2'"),
        (("release", "site-0"), "'site-0' is not quarantined"),
    ],
)
def test_unknown_site_is_refused(organizer, arguments, expected_message):
    with pytest.raises(InputError, match=expected_message):
        organizer.run_command(*arguments)
    assert "Members: 8 new" in organizer.run_command("list")


def test_settings_are_published_printed_and_reset(organizer):
    organizer.register_members("home-0")
    apply_settings(organizer, f"{SETTING_NAME} = {SETTING_MAX}")
    assert getattr(organizer.publish_roster().detector_settings, SETTING_NAME) == SETTING_MAX
    assert f"change {SETTING_NAME} from" in organizer.run_command("history")
    assert "already" in apply_settings(organizer, organizer.run_command("settings"))
    with pytest.raises(InputError, match="is empty"):
        apply_settings(organizer, "")
    apply_settings(organizer, "# Defaults")
    assert organizer.publish_roster().detector_settings == DEFAULT_SETTINGS


@pytest.mark.parametrize("suffix", [f" = {SETTING_MAX + 1}", " = nan", ' = "high"', "_typo = 1"])
def test_invalid_setting_is_refused(organizer, suffix):
    with pytest.raises(InputError, match=rf"settings\.toml: .*{SETTING_NAME}"):
        apply_settings(organizer, SETTING_NAME + suffix)


def test_restore_keeps_the_quarantine_and_settings_published_since_the_backup(organizer):
    backup_file, roster_copy = organizer.root / "network.backup", organizer.directory / "roster.bin"
    organizer.run_command("backup", backup_file, standard_input=PASSPHRASE_INPUT)
    organizer.register_members(*NODE_IDS[:2])
    organizer.run_command("quarantine", "site-1")
    apply_settings(organizer, f"{SETTING_NAME} = {SETTING_MAX}")
    content = bytes(organizer.publish_roster().data)
    shutil.rmtree(organizer.directory)
    organizer.directory.mkdir()
    roster_copy.write_bytes(content)

    organizer.restore_backup(backup_file, roster_copy)
    organizer.register_members("home-2")

    roster = organizer.publish_roster()
    assert roster.quarantined_indexes.tolist() == [1]
    assert getattr(roster.detector_settings, SETTING_NAME) == SETTING_MAX


def test_roster_keeps_the_times_of_shadow_mode_and_revocations(organizer):
    organizer.register_members(*NODE_IDS)
    times = []
    for mode in ("live", "shadow", "live", "shadow"):
        organizer.run_command("mode", mode, "--yes")
        organizer.run_command("revoke", NODE_IDS[len(times)])
        times.append(organizer.publish_roster("--reset-committee").publication_time)
    roster = organizer.read_roster()
    assert list(map(roster.was_shadow_mode, times)) == [False, True, False, True]
    assert roster.revocation_times == dict(enumerate(times))


def test_another_spelling_of_a_site_does_not_escape_its_quarantine(organizer):
    organizer.register_members(*NODE_IDS)
    station = organizer.publish_roster().get_member(0).station
    organizer.run_command("quarantine", "site-1")
    position = ("--latitude=37.8", "--longitude=-122.22", "--elevation-m=0")
    organizer.run_command("move", "home-0", "--site", "site-1 ", *position)
    roster = organizer.publish_roster()
    assert roster.quarantined_indexes.tolist() == [0, 1]
    assert roster.timeline.former_stations == ((0, roster.publication_time, station),)


def test_list_shows_the_published_mode_and_a_pending_switch(organizer):
    organizer.register_members("home-0")
    organizer.publish_roster()
    for mode in ("shadow", "live"):
        organizer.run_command("mode", mode, "--yes")
        output = organizer.run_command("list")
        assert ("Shadow mode" in output) == (mode == "live")
        assert f"switch to {mode} mode is pending" in output
        organizer.publish_roster()
