# A standby with a period in its URL keeps reconnecting, so nothing is ever guessed rightly of it. Its dates don't make the main source stale.
mesh:
  links:
    - {between: [r1, r0], rtt: 20ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r1], url: true}
      - {name: third, at: [r1], url: true}
viewers:
  - {at: [r1], join: 1.608s}
faults:
  - {do: drop, sources: {name: third}, at: 22.646s, for: 4.976s}
  - {do: drop, sources: {name: third}, at: 29.339s, for: 2.902s}
  - {do: drop, sources: {name: third}, at: 35.869s, for: 4.837s}
  - {do: drop, sources: {name: third}, at: 19.199s, for: 4.894s}

