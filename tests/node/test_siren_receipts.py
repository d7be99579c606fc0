from quakemesh.node.siren_driver import Request
from quakemesh.node.siren_receipts import SirenReceipts
from quakemesh.protocol.event_ids import build_event_id
from quakemesh.protocol.health import ACTIVITY_ENTRY_COUNT_MAX


def test_every_receipt_is_logged_and_the_table_keeps_those_of_the_latest_warnings():
    receipts, logged = SirenReceipts(lambda: None), []
    receipts.on_receipt = logged.append
    old_id, *alarm_ids, new_id = (build_event_id(1.79e9 + n, 0) for n in range(ACTIVITY_ENTRY_COUNT_MAX + 2))
    for warning_id in alarm_ids:
        receipts.record_start(Request(warning_id, {}), None)
    for warning_id in (new_id, old_id):
        receipts.record_miss(warning_id)
    assert [item.event_id for item in logged] == [*alarm_ids, new_id, old_id]
    assert [item.event_id for item in receipts.list_receipts()] == [*alarm_ids[1:], new_id]
