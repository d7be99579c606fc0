import pytest

from tests.administration.test_roster_recovery import restore_server  # noqa: F401


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="Only the members have a later roster.")
def test_revocation_after_the_backup_holds_before_any_member_returns(organizer, restore_server):  # noqa: F811
    organizer.run_command("revoke", "home-5")
    restore_server()
    assert "revoked" in organizer.run_command("list")
