# T9: random delays on all gateways make one withdraw

**Found by** the project's `TestRandomDelaysCauseNoWithdrawal`, which failed whenever another change shifted its schedule to an unlucky one. **State:** fixed as far as measured.

Each gateway's round trip is drawn from 0.2 and 2 s, twice a second, for five minutes. The test is unchanged.

| Cause | Fix |
|---|---|
| One gateway was slow for 6.5 s while another had been fast for the 3 s in which it admits a failure | After three slow periods in a row, both times are 8 s |
| An idle gateway checked the sequencer too rarely to notice its own stalls, and called itself healthy | It checks at every tick while another gateway asks it |
| Irregular answers could count one stall several times, and four stalls mean flapping | A stall counts once |

| Tree | Seeds with a withdrawal |
|---|---|
| Before | 2 of 40 |
| With the first two fixes | 1 of 80 |
| With all | 0 of 160 |

The probability is not zero. A gateway that is slow for 8 s beside one that is not must withdraw, to keep the bound of 10 s.

**Cost:** after repeated slowness, a slow gateway withdraws up to 1.5 s later. `TestSlowGatewayWithdrawsInTimeAfterAllWereSlowRepeatedly` checks that this is within 10 s.
