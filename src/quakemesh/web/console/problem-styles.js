// The label, color and advice of each problem that a node can have.

// The keys are those of `Problem` in catalog/console/node_health.py, most serious first.
export const PROBLEM_STYLES = {
  offline: {
    label: "Offline",
    color: "#ff5252",
    advice: "It has not reported recently. Ask the host to check its power and Wi-Fi.",
  },
  sensor: {
    label: "No signal",
    color: "#ff922b",
    advice: "Its sensor sends no samples. Check the cable and the [sensor] table.",
  },
  sensor_time: {
    label: "Late samples",
    color: "#9775fa",
    advice: "Its sensor's clock is wrong, or its samples arrive late. Enable NTP on the sensor.",
  },
  calibration: {
    label: "Miscalibrated",
    color: "#e8590c",
    advice: "Its gravity or noise is implausible, or its samples have gaps. Ask the host to run quakemesh sensor check.",
  },
  cloned: {
    label: "Cloned",
    color: "#d6336c",
    advice: "Two machines use its key, as after copying a memory card. Enroll the copy with its own code.",
  },
  protocol: {
    label: "Other protocol",
    color: "#862e9c",
    advice: "It exchanges no picks or alerts with members of the catalog's protocol. Upgrade whichever is older.",
  },
  isolated: {
    label: "No peers",
    color: "#f783ac",
    advice: "It reaches the catalog but not the mesh. Check that the router allows UDP.",
  },
  partitioned: {
    label: "Partitioned",
    color: "#e64dff",
    advice: "It reaches the catalog but not the committee. Its group alerts only if it has a quorum of its own.",
  },
  clock: {
    label: "Bad clock",
    color: "#b197fc",
    advice: "Its clock differs from its peers' clocks. Check that NTP is running.",
  },
  quarantined: {
    label: "Quarantined",
    color: "#4263eb",
    advice: "An operator has quarantined its site. It logs and sounds, but its picks are no evidence.",
  },
  siren: {
    label: "Siren failed",
    color: "#ffa8a8",
    advice: "Ask the host to repair the command and run quakemesh node test-siren.",
  },
  position: {
    label: "Misplaced",
    color: "#20c997",
    advice: "Check its address, and correct it with quakemesh network move. If it is right, check the sensor's clock.",
  },
  amplitude: {
    label: "Wrong gain",
    color: "#94d82d",
    advice: "Its peaks in quakes are far stronger or weaker than its neighbors'. Check counts_per_m_s2.",
  },
  tilted: {
    label: "Tilted",
    color: "#99e9f2",
    advice: "Its sensor is not level, so it confuses P and S waves. Ask the host to fix it in place.",
  },
  disk: {
    label: "Disk failed",
    color: "#d9a679",
    advice: "It cannot save picks. Free some space or replace the memory card.",
  },
  noisy: {
    label: "Noisy",
    color: "#a9e34b",
    advice: "It triggers far more often than the others. Move it away from doors and appliances.",
  },
  backlog: {
    label: "Backlog",
    color: "#3bc9db",
    advice: "It is uploading picks from an outage. This clears by itself.",
  },
  roster: {
    label: "Old roster",
    color: "#dee2e6",
    advice: "It has not loaded the newest roster. This normally clears within 10 minutes.",
  },
  release: {
    label: "Other release",
    color: "#868e96",
    advice: "It runs another release than the catalog. Upgrade whichever is older.",
  },
};
