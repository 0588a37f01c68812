# The channel's own count is too late to give a joiner anything, so it starts on the other.
mesh:
  links:
    - {between: [r1, r0], rtt: 4ms}
    - {between: [r3, r0], cost: 100, rtt: 4ms}
    - {between: [r4, r3], rtt: 12ms}
    - {between: [r6, r0], cost: 100, rtt: 8ms}
channels:
  - path: news/one
    frames: 50
    sources:
      - {name: main, at: [r1], guessed: true}
      - {name: spare, at: [r1], guessed: true}
viewers:
  - {at: [r6], join: 128ms}
  - {at: [r4], join: 17.305s}
faults:
  - {do: renumber, sources: {name: spare}, at: 16.826s}
  - {do: lag, sources: {name: main}, at: 17.285s, by: 1.896s}
