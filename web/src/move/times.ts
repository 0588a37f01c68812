// The times that several parts of the policy go by. internal/policy/move has the reason for each.

export const silenceGrace = 200;
export const resumeWithin = 3000;
export const [moveTime, queuedPerMilli] = [250, 160];
export const answerGrace = 500;
export const retryInterval = 1000;
export const lineGap = 500;
export const framePause = 80;
export const [urgentPatience, calmPatience] = [200, 700];
export const unavailableAfter = 8000;
