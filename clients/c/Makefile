# Builds and installs libloftlock. It needs a C11 compiler and glibc 2.27 or later.
PREFIX ?= /usr/local
BINDIR ?= $(PREFIX)/bin
LIBDIR ?= $(PREFIX)/lib
INCLUDEDIR ?= $(PREFIX)/include
BUILD_DIRECTORY ?= build
VERSION ?= 0
CFLAGS ?= -O2 -g

SONAME := libloftlock.so.1
SOURCES := $(sort $(wildcard src/*.c))
HEADERS := $(wildcard include/*)
WARNINGS := -Wall -Wextra -Wconversion -Wshadow -Wmissing-prototypes

.PHONY: all install clean
all: $(BUILD_DIRECTORY)/libloftlock.so

# nodelete: a client's thread can outlast loftlock_close, and so dlclose.
# now: the children of spawn.c must not enter the dynamic linker.
$(BUILD_DIRECTORY)/$(SONAME): $(SOURCES) $(HEADERS) $(wildcard src/*.h) Makefile
	mkdir -p $(BUILD_DIRECTORY)
	$(CC) -std=gnu11 -D_GNU_SOURCE -DLOFTLOCK_BINDIR='"$(BINDIR)"' -Iinclude $(WARNINGS) -fPIC -fvisibility=hidden -pthread \
		$(CPPFLAGS) $(CFLAGS) -shared -Wl,-soname,$(SONAME),-z,nodelete,-z,now,-z,relro $(LDFLAGS) -o $@ $(SOURCES)

$(BUILD_DIRECTORY)/libloftlock.so: $(BUILD_DIRECTORY)/$(SONAME)
	ln -sf $(SONAME) $@

install: all
	install -D -m 644 -t "$(DESTDIR)$(INCLUDEDIR)" $(HEADERS)
	install -D -m 755 -t "$(DESTDIR)$(LIBDIR)" $(BUILD_DIRECTORY)/$(SONAME)
	ln -sf $(SONAME) "$(DESTDIR)$(LIBDIR)/libloftlock.so"
	sed 's|@LIBDIR@|$(LIBDIR)|; s|@INCLUDEDIR@|$(INCLUDEDIR)|; s|@VERSION@|$(VERSION)|' loftlock.pc.in | \
		install -D -m 644 /dev/stdin "$(DESTDIR)$(LIBDIR)/pkgconfig/loftlock.pc"

clean:
	rm -f $(BUILD_DIRECTORY)/$(SONAME) $(BUILD_DIRECTORY)/libloftlock.so
