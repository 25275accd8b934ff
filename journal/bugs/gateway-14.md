# Loss that all hosts share moves the routed address

Rank 3. Open.

**Found** by a model that tested 0.9.0. With eight peers and 7% of packets lost for all hosts alike, the address moved three times in a minute.

**Cause.** One hearing decides, and with so few peers it blames a sound host about once in 14.

**Mend.** Ask for two hearings in a row, which would delay leaving a grey host. It has no test yet.
