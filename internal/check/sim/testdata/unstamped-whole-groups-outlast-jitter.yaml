# Groups that come all at once have no length of their own. Taking that for a source catching up would freeze a wrong
# period for good.
mesh:
  links:
    - {between: [r1, r0], cost: 100, rtt: 10ms}
channels:
  - path: news/one
    group: 500ms
    frames: 10
    sources:
      - {name: spare, at: [r0], guessed: true, unstamped: true, batch: 10}
viewers:
  - {at: [r1], join: 14.007s}
faults:
  - {do: starve, relays: [r0], at: 12.91s, for: 34.537s, speed: 13%}
