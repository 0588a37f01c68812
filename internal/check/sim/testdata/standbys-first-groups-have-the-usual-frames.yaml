# The standby has only just been asked when the main source stalls. Its group has the usual frames, so it waits for no other copy.
mesh:
  links:
    - {between: [r1, r0], rtt: 6ms}
    - {between: [r2, r0], rtt: 6ms}
channels:
  - path: news/one
    bitrate: 2.048kbit
    group: 2s
    frames: 2
    keyframe: 1
    sources:
      - {name: main, at: [r2], guessed: true}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r0], join: 567ms}
faults:
  - {do: drain, relays: [r1], at: 11.99s, for: 635ms}
  - {do: stall, sources: {name: main}, at: 17.396s}
