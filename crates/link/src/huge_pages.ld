/* Lets huge pages map all that a frame reads of the executable (journal/decisions/code-pages.md). For LLD. */

/* The kernel maps no huge page that extends past the end of its segment, where the C library's code is. */
SECTIONS {
  .text_padding : { BYTE(0); . = ALIGN(2M); }
} INSERT AFTER .iplt;

/* A static executable never writes to its offset table or its vtables. The C library initializes its own read-only data,
   which would split the huge page, so that follows it. LLD makes these three names read-only after the start. */
SECTIONS {
  .got : ALIGN(2M) { *(.got) }
  .data.rel.ro : { *(EXCLUDE_FILE(*libc.a:* *libm*.a:* *libgcc*.a:*) .data.rel.ro .data.rel.ro.*) . = ALIGN(2M); }
  .bss.rel.ro : { *(.data.rel.ro .data.rel.ro.*) }
} INSERT BEFORE .tdata;
