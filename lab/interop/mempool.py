"""Other people's transactions, which move bitcoind's own estimates and its mempool's floor."""

from bitcoind import Bitcoind

BTC_PER_KVB = 1e-5


def addresses(chain: Bitcoind, count: int) -> list[str]:
    """Addresses that the miner's wallet does not watch."""
    descriptors = (row["desc"] for row in chain.call("listdescriptors")["descriptors"])
    descriptor = next(text for text in descriptors if text.startswith("wpkh"))
    return list(chain.call("deriveaddresses", descriptor, [100_000, 100_000 + count - 1]))


def raise_estimates(chain: Bitcoind, sat_per_vbyte: int) -> None:
    for _ in range(30):
        for address in addresses(chain, 8):
            chain.pay([address], 0.001, sat_per_vbyte)
        chain.mine(1)


def fill(chain: Bitcoind, sat_per_vbyte: int) -> None:
    """Ends once the mempool refuses anything under this rate."""
    many = addresses(chain, 2500)
    rate = float(sat_per_vbyte)
    while chain.call("getmempoolinfo")["mempoolminfee"] < sat_per_vbyte * BTC_PER_KVB:
        chain.pay(many, 0.00001, round(rate, 2))
        rate += 0.05
