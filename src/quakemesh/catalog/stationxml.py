"""Stations as FDSN StationXML 1.2, and as the station service's text. No field holds a user's text."""

import math
import time
from collections.abc import Iterator, Mapping, Sequence
from typing import Literal

from quakemesh.catalog.quakeml import AGENCY_ID, NETWORK_CODE
from quakemesh.catalog.station_codes import format_station_code
from quakemesh.catalog.station_epochs import StationEpoch
from quakemesh.formats.timestamps import format_time

Level = Literal["network", "station", "channel", "response"]
Inventory = Mapping[StationEpoch, Sequence[str]]
"""The channel codes of each epoch."""

_UNITS = "<InputUnits><Name>m/s**2</Name></InputUnits><OutputUnits><Name>count</Name></OutputUnits>"
_GAIN = "<Value>1</Value><Frequency>1</Frequency>"
# Nodes upload calibrated, unfiltered accelerations, so the response is flat, and a count is 1 m/s².
_SENSITIVITY = f"<InstrumentSensitivity>{_GAIN}{_UNITS}</InstrumentSensitivity>"
_STAGE = (
    f'<Stage number="1"><PolesZeros>{_UNITS}'
    "<PzTransferFunctionType>LAPLACE (RADIANS/SECOND)</PzTransferFunctionType>"
    "<NormalizationFactor>1</NormalizationFactor><NormalizationFrequency>1</NormalizationFrequency>"
    f"</PolesZeros><StageGain>{_GAIN}</StageGain></Stage>"
)


def encode_stationxml(inventory: Inventory, level: Level) -> str:
    stations = (_encode_station(*item, level) for item in inventory.items() if level != "network")
    return (
        '<?xml version="1.0" encoding="UTF-8"?>\n'
        '<FDSNStationXML xmlns="http://www.fdsn.org/xml/station/1" schemaVersion="1.2">'
        f"<Source>{AGENCY_ID}</Source><Created>{format_time(time.time())}</Created>"
        f'<Network code="{NETWORK_CODE}" startDate="{format_time(0)}">'
        f"<SelectedNumberStations>{_count_stations(inventory)}</SelectedNumberStations>\n"
        f"{''.join(stations)}</Network></FDSNStationXML>\n"
    )


def _encode_station(epoch: StationEpoch, channel_codes: Sequence[str], level: Level) -> str:
    """A channel has no azimuth, dip or sample rate, since each host chooses those."""
    dates = f'startDate="{format_time(epoch.start_time)}"'
    if epoch.end_time < math.inf:
        dates += f' endDate="{format_time(epoch.end_time)}"'
    position = (
        f"<Latitude>{epoch.latitude}</Latitude><Longitude>{epoch.longitude}</Longitude>"
        f"<Elevation>{epoch.elevation_m}</Elevation>"
    )
    channels = (
        f'<Channel code="{code}" locationCode="" {dates}>{position}<Depth>0</Depth>'
        f"<Response>{_SENSITIVITY}{_STAGE if level == 'response' else ''}</Response></Channel>"
        for code in channel_codes
        if level != "station"
    )
    station_code = format_station_code(epoch.node_index)
    return (
        f'<Station code="{station_code}" {dates}>{position}<Site><Name>{station_code}</Name></Site>'
        f"{''.join(channels)}</Station>\n"
    )


def encode_station_text(inventory: Inventory, level: Level) -> str:
    return "".join(f"{line}\n" for line in _iterate_lines(inventory, level))


def _iterate_lines(inventory: Inventory, level: Level) -> Iterator[str]:
    if level == "network":
        yield "#Network|Description|StartTime|EndTime|TotalStations"
        yield f"{NETWORK_CODE}|{AGENCY_ID}|{_format_date(0)}||{_count_stations(inventory)}"
        return
    if level == "station":
        yield "#Network|Station|Latitude|Longitude|Elevation|SiteName|StartTime|EndTime"
    else:
        yield (
            "#Network|Station|Location|Channel|Latitude|Longitude|Elevation|Depth|Azimuth|Dip"
            "|SensorDescription|Scale|ScaleFreq|ScaleUnits|SampleRate|StartTime|EndTime"
        )
    for epoch, codes in inventory.items():
        station_code = format_station_code(epoch.node_index)
        station = f"{NETWORK_CODE}|{station_code}"
        position = f"{epoch.latitude}|{epoch.longitude}|{epoch.elevation_m}"
        dates = f"{_format_date(epoch.start_time)}|{_format_date(epoch.end_time)}"
        if level == "station":
            yield f"{station}|{position}|{station_code}|{dates}"
        else:
            yield from (
                f"{station}||{code}|{position}|0|||accelerometer|1|1|m/s**2||{dates}" for code in codes
            )


def _format_date(unix_time: float) -> str:
    return format_time(unix_time).removesuffix("Z") if unix_time < math.inf else ""


def _count_stations(inventory: Inventory) -> int:
    return len({epoch.node_index for epoch in inventory})
