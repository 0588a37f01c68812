# The main source returns on time within the first group of a standby that has become the live edge. Nothing is renumbered.
mesh:
  links:
    - {between: [r1, r0], rtt: 10ms}
    - {between: [r2, r0], rtt: 24ms}
    - {between: [r3, r2]}
channels:
  - path: news/one
    bitrate: 51.2kbit
    group: 2s
    frames: 50
    keyframe: 1
    sources:
      - {name: main, at: [r1]}
      - {name: spare, at: [r3]}
viewers:
  - {at: [r1], join: 1.461s}
faults:
  - {do: drop, sources: {name: main}, at: 16.239s, for: 20.43s}
  - {do: drop, sources: {name: main}, at: 22.222s, for: 29.042s}
  - {do: lag, sources: {name: spare}, at: 23.948s, by: 5.865s}
