# The standby is 3 s late when the punctual source goes, and is called live again 10 s later.
mesh:
  links:
    - {between: [r1, r0], rtt: 28ms}
    - {between: [r2, r0], rtt: 22ms}
channels:
  - path: news/one
    bitrate: 20.48kbit
    group: 2s
    frames: 20
    keyframe: 1
    sources:
      - {name: main, at: [r1], guessed: true}
      - {name: spare, at: [r2], guessed: true}
viewers:
  - {at: [r1], join: 2.638s}
  - {at: [r2], join: 19.529s}
faults:
  - {do: lag, sources: {name: spare}, at: 11s, by: 3.292s}
  - {do: drain, relays: [r1], at: 21.986s}
