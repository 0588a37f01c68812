# Routing knows that the standby is back, while its feed, behind a slow link, still says that it ended.
mesh:
  links:
    - {between: [r1, r0], rtt: 12ms}
    - {between: [r3, r1], rtt: 6ms}
    - {between: [r4, r0], free: true, rtt: 8ms}
    - {between: [r5, r3], free: true, rtt: 10ms}
    - {between: [r4, r5], rtt: 4ms}
channels:
  - path: news/one
    tracks: [video, audio]
    bitrate: 20.48kbit
    group: 1s
    frames: 10
    keyframe: 1
    sources:
      - {name: main, at: [r4], guessed: true}
      - {name: spare, at: [r4], guessed: true}
viewers:
  - {at: [r1], join: 1.261s}
faults:
  - {do: stall, sources: {name: main}, at: 14.789s}
  - {do: slow, links: [[r5, r3]], at: 14.358s, for: 18.421s, rate: 1.024kbit}
  - {do: exit, sources: {name: spare}, at: 14.186s, for: 1.152s}
