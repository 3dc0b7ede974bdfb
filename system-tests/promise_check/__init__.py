"""A client and a checker for the promises that use only gerrow's public interface. See docs/promise-check.md."""
