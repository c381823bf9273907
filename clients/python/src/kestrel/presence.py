"""The directory of members, and the commands that change it."""

from dataclasses import dataclass

from .v1 import operation_pb2


@dataclass(frozen=True)
class DirectoryEntry:
    """A member, as any other sees it. A BIC has its 11 characters."""

    member: int
    name: str
    bic: str | None
    signed_off: bool
    offers_only: bool
    account: int | None = None


def set_bic(member: int, bic: str | None, account: int | None = None) -> operation_pb2.Admin:
    """The operator's command that gives a member a BIC and the account that it stands for."""
    return operation_pb2.Admin(
        set_bic=operation_pb2.SetBic(member=member, bic=bic, account=account)
    )


def set_presence(
    member: int, *, signed_off: bool | None = None, offers_only: bool | None = None
) -> operation_pb2.Admin:
    """The command by which a member refuses new offers, or transfers. `None` changes nothing."""
    change = operation_pb2.SetPresence(
        member=member, signed_off=signed_off, offers_only=offers_only
    )
    return operation_pb2.Admin(set_presence=change)
