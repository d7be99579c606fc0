import time

from quakemesh.administration.explanations import build_explanation, send_explanation
from quakemesh.protocol.explanations import list_renewed_explanations, sign_explanation, verify_explanation
from support.administration.organizer import NODE_IDS


def test_rosters_after_a_rotation_carry_the_explanation_under_the_new_key(organizer):
    organizer.register_members(*NODE_IDS[:2])
    organizer.publish_roster()
    explanation = build_explanation("abc", {"en": 'It\'s "thunder".\nSorry.', "es": "Tronó."})
    original = sign_explanation(organizer.network.read_signing_key(), explanation)
    send_explanation(organizer.network, explanation, gateway_urls=[])
    organizer.rotate_key("new.backup")
    organizer.register_members(NODE_IDS[2])
    roster = organizer.publish_roster()
    (renewed,) = list_renewed_explanations(roster)
    verify_explanation(roster.current_key, renewed, time.time())
    assert renewed.replaces(original)
